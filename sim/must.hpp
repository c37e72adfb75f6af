// For steps of a simulation's own set-up, whose failure is a mistake in the test or the scenario.
#pragma once

#include <stdexcept>

#include "core/base/result.hpp"

namespace kestrel::sim {

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return take_value(std::move(result));
}

}  // namespace kestrel::sim
