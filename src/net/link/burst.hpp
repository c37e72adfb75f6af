// Datagrams or messages of one size that are yet to be made. Whoever sends them chooses the buffer and the thread, so
// each is mixed and sealed where the kernel will read it.
#pragma once

#include <functional>

#include "core/base/bytes.hpp"

namespace kestrel::link {

// Places of one size, a fixed distance apart.
class Slots {
 public:
  // Back to back, in all of `room`.
  Slots(ByteSpan room, std::size_t bytes) : room_(room), stride_(bytes), bytes_(bytes) {}

  [[nodiscard]] std::size_t size() const { return room_.size() / stride_; }
  ByteSpan operator[](std::size_t i) const { return room_.subspan(i * stride_ + offset_, bytes_); }
  // What is left of each between a head and a tail.
  [[nodiscard]] Slots inner(std::size_t head, std::size_t tail = 0) const {
    Slots left = *this;
    left.offset_ += head;
    left.bytes_ -= head + tail;
    return left;
  }
  [[nodiscard]] std::vector<std::uint8_t*> starts() const {
    std::vector<std::uint8_t*> all(size());
    for (std::size_t i = 0; i < all.size(); ++i) all[i] = (*this)[i].data();
    return all;
  }

 private:
  ByteSpan room_;
  std::size_t stride_, bytes_, offset_ = 0;
};

struct Burst {
  std::size_t count = 0, bytes = 0;  // of each
  // `write` owns all that it reads, so it may run later and on another thread. Otherwise it must run at once.
  bool portable = false;
  // Fills every byte of `count` slots. It is called once at most.
  std::function<void(const Slots&)> write;

  // Makes them now, and hands over one after another.
  void for_each(const std::invocable<ByteView> auto& take) const {
    Bytes room(count * bytes);
    const Slots slots(room, bytes);
    write(slots);
    for (std::size_t i = 0; i < count; ++i) take(slots[i]);
  }
};

}  // namespace kestrel::link
