#include "bundle/recogniser.hpp"

namespace kestrel::bundle {

std::optional<crypto::Fingerprint> check(const BlobRef& blob, ByteView bytes) {
  const crypto::Fingerprint fingerprint = crypto::fingerprint(bytes);
  return blob.matches(bytes) ? std::optional(fingerprint) : std::nullopt;
}

void Recogniser::learn(std::uint32_t segment, const crypto::Fingerprint& fingerprint) {
  const std::scoped_lock lock(mutex_);
  if (known_.size() <= segment) known_.resize(std::size_t{segment} + 1);
  known_[segment] = fingerprint;
}

void Recogniser::inherit(const Index& own, Recogniser& other, const Index& others) {
  std::map<BlobRef, crypto::Fingerprint> known;
  for (std::uint32_t at = 0; at < others.segments.size(); ++at) {
    if (const auto fingerprint = other.find(at)) known.emplace(others.segments[at].plain, *fingerprint);
  }
  for (std::uint32_t at = 0; at < own.segments.size(); ++at) {
    if (const auto same = known.find(own.segments[at].plain); same != known.end()) learn(at, same->second);
  }
}

std::optional<crypto::Fingerprint> Recogniser::find(std::uint32_t segment) {
  const std::scoped_lock lock(mutex_);
  return segment < known_.size() ? known_[segment] : std::nullopt;
}

bool Recogniser::matches(std::uint32_t segment, const BlobRef& plain, ByteView bytes) {
  const auto known = find(segment);
  if (known && *known == crypto::fingerprint(bytes)) return true;
  const auto fingerprint = check(plain, bytes);  // only the hash condemns
  if (fingerprint) learn(segment, *fingerprint);
  return fingerprint.has_value();
}

}  // namespace kestrel::bundle
