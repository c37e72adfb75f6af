// Bad input and failed I/O, as values.
#pragma once

#include <fmt/core.h>

#include <string>
#include <tl/expected.hpp>

namespace kestrel {

struct Error {
  enum class Kind { bad_input, not_found, exists, no_space, denied, busy, damaged, io };
  Kind kind = Kind::io;
  std::string message;  // for people: the cause and the way out
};

template <class T>
struct [[nodiscard]] Result : tl::expected<T, Error> {
  using tl::expected<T, Error>::expected;
};
using Status = Result<void>;

template <class... Args>
tl::unexpected<Error> failure(Error::Kind kind, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{kind, fmt::format(format, std::forward<Args>(args)...)});
}

}  // namespace kestrel

// Gives the value of a Result, or returns its error from the enclosing function.
#define KESTREL_TRY(expression)                                    \
  __extension__({                                                  \
    auto tried_ = (expression);                                    \
    if (!tried_) return tl::unexpected(std::move(tried_.error())); \
    ::kestrel::take_value(std::move(tried_));                      \
  })

namespace kestrel {
template <class T>
T take_value(Result<T>&& result) {
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}
}  // namespace kestrel
