#include "net/link/slices.hpp"

#include "net/link/endpoint.hpp"

namespace kestrel::link {

std::size_t Slices::count(std::size_t message_bytes, std::size_t slice_bytes_max) {
  return divide_up(message_bytes, slice_bytes_max - 2);
}

void Slices::write(Writer out, ByteView message, std::size_t index, std::size_t count) {
  const std::size_t each = divide_up(message.size(), count);
  out.u8(static_cast<std::uint8_t>(count << 4 | index));
  out.raw(message.subspan(index * each, std::min(each, message.size() - index * each)));
}

ByteView Slices::add(std::uint64_t counter, Reader& slice) {
  const std::size_t place = slice.u8(), count = place >> 4, index = place & 0xf;
  if (index >= count || count > kCountMax) return {};
  const std::uint64_t first = counter - index;
  Partial& partial = partials_.at(first % partials_.size());
  if (partial.first != first) partial = {first};
  partial.slices.at(index) = to_bytes(slice.rest());
  const auto slices = std::span(partial.slices).first(count);
  if (std::ranges::any_of(slices, &Bytes::empty)) return {};
  whole_.clear();
  for (const Bytes& each : slices) Writer(whole_).raw(each);
  partial = {};
  return whole_.size() <= kDataBytesMax && channel_of(whole_[0]) != Channel::link ? ByteView(whole_) : ByteView{};
}

}  // namespace kestrel::link
