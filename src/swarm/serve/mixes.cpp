#include "swarm/serve/mixes.hpp"

#include <cassert>

#include "core/code/encoder.hpp"
#include "core/code/strips.hpp"

namespace kestrel::serve {
namespace {

void clear(const link::Slots& payloads) {
  for (std::size_t i = 0; i < payloads.size(); ++i) std::ranges::fill(payloads[i], 0);
}

}  // namespace

wire::DataHeader Headers::operator[](std::size_t i) const {
  wire::DataHeader header = first;
  header.sequence += i;
  header.half = rate::half_of(place + static_cast<int>(i), batch);
  return header;
}

void Headers::write(const link::Slots& messages) const {
  thread_local Bytes written;
  Writer out(written);
  for (std::size_t i = 0; i < messages.size(); ++i) {
    written.clear();
    (*this)[i].write(out);
    assert(written.size() == kBytes);
    std::copy_n(written.begin(), kBytes, messages[i].begin());
  }
}

void Mixes::operator()(const link::Slots& messages) const {
  headers.write(messages);
  for (std::size_t i = 0; i < strips.size(); ++i) messages[i][Headers::kBytes] = strips[i];
  const link::Slots payloads = messages.inner(Headers::kBytes + (strips.empty() ? 0 : 1));
  if (!blob) return clear(payloads);
  thread_local Bytes coefficients;
  const std::size_t members = layout->members(headers.first.group).size();
  coefficients.resize(messages.size() * members);
  const link::Slots rows(coefficients, members);
  for (std::size_t i = 0; i < rows.size(); ++i) code::coefficients_from_seed(headers[i].seed(salt), rows[i]);
  for (std::size_t i = 0; i < strips.size(); ++i) code::keep_strip(strips[i], rows[i]);
  if (gathered) return code::encode_gathered(*layout, *blob, coefficients, payloads.starts());
  code::encode(*layout, *blob, headers.first.group, coefficients, payloads.starts());
}

void Recoded::operator()(const link::Slots& messages) const {
  headers.write(messages);
  const std::uint32_t group = headers.first.group;
  const code::PacketView any = decoder.packet(group, 0);
  const link::Slots after_header = messages.inner(Headers::kBytes),
                    after_row = after_header.inner(any.coefficients.size());
  if (any.payload.empty()) clear(after_row);
  const std::vector<std::uint8_t*> rows = after_header.starts(), payloads = after_row.starts();
  for (std::uint32_t i = 0; i < news; ++i) {
    const code::PacketView held = decoder.packet(group, first_new + i);
    std::ranges::copy(held.coefficients, rows[i]);
    std::ranges::copy(held.payload, payloads[i]);
  }
  if (news < rows.size())
    decoder.recode(group, random, std::span(rows).subspan(news), std::span(payloads).subspan(news));
}

}  // namespace kestrel::serve
