#include "net/link/session.hpp"

#include <utility>

#include "net/link/datagram.hpp"

namespace kestrel::link {
namespace {

constexpr std::size_t kHeaderBytes = 6;  // kind, index and three bytes of the counter
static_assert(kHeaderBytes + crypto::kTagBytes == kOverheadBytes);

constexpr std::uint8_t byte_of(std::uint64_t value, std::size_t i) {
  return static_cast<std::uint8_t>(value >> (8 * i));
}

// The kind and the index go into the nonce, above the counter. As associated data they would cost a fifth more.
std::uint64_t nonce_of(ByteView header, std::uint64_t counter) {
  static_assert(Session::kSealedMax < std::uint64_t{1} << 39);
  return std::uint64_t{Reader(header).fixed<std::uint32_t>()} << 40 | counter;
}

}  // namespace

std::uint64_t ReplayWindow::widen(std::uint32_t low_bits) const {
  const std::uint64_t oldest = end_ - std::min(end_, kWidth);
  return oldest + (low_bits - oldest) % kSentModulus;
}

bool ReplayWindow::seen(std::uint64_t counter) const {
  return counter < end_ && (words_[counter / 64 % kWords] >> (counter % 64) & 1) != 0;
}

void ReplayWindow::add(std::uint64_t counter) {
  if (counter >= end_) {
    const std::uint64_t word_end = counter / 64 + 1;
    words_.resize(std::min(word_end, kWords));
    const std::uint64_t first_new = std::max(divide_up(end_, 64), word_end - words_.size());
    for (std::uint64_t word = first_new; word < word_end; ++word) words_[word % kWords] = 0;
    end_ = counter + 1;
  }
  words_[counter / 64 % kWords] |= std::uint64_t{1} << (counter % 64);
}

void Session::Sealer::seal(std::uint64_t counter, const Slots& datagrams) {
  const std::scoped_lock lock(mutex_);
  for (std::size_t i = 0; i < datagrams.size(); ++i, ++counter) {
    const std::array<std::uint8_t, kHeaderBytes> header{static_cast<std::uint8_t>(Kind::sealed),
                                                        byte_of(remote_index_, 0),
                                                        byte_of(remote_index_, 1),
                                                        byte_of(counter, 0),
                                                        byte_of(counter, 1),
                                                        byte_of(counter, 2)};
    std::ranges::copy(header, datagrams[i].begin());
    const ByteSpan sealed = datagrams[i].subspan(kHeaderBytes);
    key_->seal(nonce_of(header, counter), {}, sealed.first(sealed.size() - crypto::kTagBytes), sealed);
  }
}

ByteView Session::seal(ByteView message, ByteSpan buffer) {
  const ByteSpan datagram = buffer.first(message.size() + kOverheadBytes);
  std::ranges::copy(message, datagram.begin() + kHeaderBytes);
  send_->seal(sealed_++, {datagram, datagram.size()});
  return datagram;
}

Burst Session::seal(Burst messages) {
  const std::uint64_t counter = std::exchange(sealed_, sealed_ + messages.count);
  return {messages.count, messages.bytes + kOverheadBytes, messages.portable,
          [write = std::move(messages.write), sealer = send_, counter](const Slots& datagrams) {
            write(datagrams.inner(kHeaderBytes, crypto::kTagBytes));
            sealer->seal(counter, datagrams);
          }};
}

std::optional<Session::Opened> Session::open(ByteSpan datagram) {
  if (datagram.size() <= kOverheadBytes) return std::nullopt;
  const std::uint64_t counter = window_.widen(Reader(datagram.subspan(2)).fixed<std::uint32_t>() >> 8);
  if (counter < first_wanted_ || window_.seen(counter)) return std::nullopt;
  if (!receive_->open(nonce_of(datagram, counter), {}, datagram.subspan(kHeaderBytes))) {
    ++forgeries_;
    return std::nullopt;
  }
  window_.add(counter);
  last_opened_ = counter;
  return Opened{datagram.subspan(kHeaderBytes, datagram.size() - kOverheadBytes), counter,
                counter + 1 == window_.end()};
}

}  // namespace kestrel::link
