// Content and versions for tests.
#pragma once

#include <gmock/gmock.h>

#include <thread>

#include "bundle/build.hpp"
#include "core/base/random.hpp"
#include "sim/memory_disk.hpp"

namespace kestrel::bundle {

inline Bytes noise(std::size_t size, std::uint64_t seed) {
  Random random(seed);
  Bytes bytes(size);
  std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random.next()); });
  return bytes;
}

// Records that compress to about a third.
inline Bytes records(std::size_t size, std::uint64_t seed) {
  Random random(seed);
  std::string text;
  while (text.size() < size) text += fmt::format("crate,{},water filters,depot north\n", random.below(1'000'000'000));
  return to_bytes(as_bytes(text).first(size));
}

inline Bytes inserted(Bytes bytes, std::size_t at, ByteView extra) {
  bytes.insert(bytes.begin() + static_cast<std::ptrdiff_t>(at), extra.begin(), extra.end());
  return bytes;
}

inline void on_three_threads(std::size_t count, const std::function<void(std::size_t)>& task) {
  std::vector<std::jthread> threads(3);
  for (std::size_t t = 0; t < threads.size(); ++t) {
    threads[t] = std::jthread([&, t] {
      for (std::size_t i = t; i < count; i += 3) task(i);
    });
  }
}

// The value, or a failed test that shows the error.
template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return take_value(std::move(result));
}

MATCHER_P(FailsWith, words, "") {
  if (arg) return false;
  *result_listener << "which says: " << arg.error().message;
  return arg.error().message.find(words) != std::string::npos;
}

}  // namespace kestrel::bundle
