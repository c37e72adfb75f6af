#include "bundle/audience.hpp"

#include <fmt/format.h>

#include "bundle/letter_case.hpp"
#include "bundle/names.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::size_t kIdDigitsMin = 6;  // as many as the fleet's table shows

}  // namespace

Result<std::vector<std::string>> as_set(std::vector<std::string> words, std::size_t bytes_max) {
  std::ranges::sort(words);
  words.erase(std::ranges::unique(words).begin(), words.end());
  const std::size_t bytes = encode_words(words).size();
  if (bytes <= bytes_max) return words;
  return failure(Error::Kind::bad_input, "these take {} bytes together, and at most {} fit", bytes, bytes_max);
}

Bytes encode_words(std::span<const std::string> words) {
  Bytes bytes;
  for (const std::string& word : words) Writer(bytes).sized(as_bytes(word));
  return bytes;
}

std::vector<std::string> read_words(Reader& in) {
  std::vector<std::string> words;
  while (in.left() > 0) {
    const std::string_view word = as_text(in.sized());
    if (word.empty() || (!words.empty() && word <= words.back())) in.fail();
    words.emplace_back(word);
  }
  return words;
}

void lay_out_words(Codec& io, std::vector<std::string>& words, std::size_t bytes_max) {
  Bytes bytes = encode_words(words);
  io.sized(bytes, bytes_max);
  Reader in(bytes);
  words = read_words(in);
  io.require(in.ok());
}

bool includes(const Audience& wide, const Audience& narrow) {
  return wide.empty() || (!narrow.empty() && std::ranges::includes(wide, narrow));
}

std::string text_of(const Audience& audience) { return fmt::to_string(fmt::join(audience, ", ")); }

std::string unmatched_text(const std::string& pattern) {
  return fmt::format("--only {} matches no bundle that this machine has heard of. Check its spelling", shown(pattern));
}

Choice::Choice(std::string_view name, const crypto::PublicKey& id, std::vector<std::string> patterns)
    : name_(fold_case(name)), id_(to_hex(id)), patterns_(std::move(patterns)) {
  for (const std::string& pattern : patterns_) globs_.emplace_back(fold_case(pattern));
}

bool Choice::asks_for(std::string_view bundle) const {
  if (globs_.empty()) return true;
  return std::ranges::any_of(globs_, [name = fold_case(bundle)](const Glob& glob) { return glob.matches(name); });
}

bool Choice::is_called(std::string_view word) const {
  return word == name_ || (word.size() >= kIdDigitsMin && id_.starts_with(word));
}

bool Choice::is_among(const Audience& audience) const {
  return audience.empty() || std::ranges::any_of(audience, [&](const std::string& word) { return is_called(word); });
}

std::vector<std::string> Choice::unmatched(const std::set<std::string>& bundles) const {
  std::vector<std::string> idle;
  for (std::size_t at = 0; at < globs_.size() && !is_relay(); ++at) {
    if (std::ranges::none_of(bundles, [&](const std::string& name) { return globs_[at].matches(fold_case(name)); }))
      idle.push_back(patterns_[at]);
  }
  return idle;
}

bool StandingHeads::add(const SignedHead& head) {
  std::vector<SignedHead>& heads = heads_[head->name];
  if (std::ranges::any_of(heads, [&](const SignedHead& it) { return it.id() == head.id() || replaces(it, head); }))
    return false;
  std::erase_if(heads, [&](const SignedHead& it) { return replaces(head, it); });
  heads.insert(std::ranges::find_if(heads, [&](const SignedHead& it) { return head.supersedes(it); }), head);
  return true;
}

std::span<const SignedHead> StandingHeads::of(const std::string& name) const {
  const auto found = heads_.find(name);
  return found == heads_.end() ? std::span<const SignedHead>() : found->second;
}

const SignedHead* StandingHeads::for_all(const std::string& name) const {
  const std::span heads = of(name);
  return heads.empty() || !heads.back()->audience.empty() ? nullptr : &heads.back();
}

std::vector<SignedHead> StandingHeads::all() const {
  std::vector<SignedHead> all;
  for (const auto& [name, heads] : heads_) all.insert(all.end(), heads.begin(), heads.end());
  return all;
}

std::set<std::string> StandingHeads::names() const {
  std::set<std::string> names;
  for (const auto& [name, heads] : heads_) names.insert(names.end(), name);
  return names;
}

bool StandingHeads::contains(const SignedHead& head) const {
  return std::ranges::count(of(head->name), head.id(), &SignedHead::id) > 0;
}

}  // namespace kestrel::bundle
