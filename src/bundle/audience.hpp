// Who gets what. The publisher may limit a version to some machines, and a machine may limit itself to some bundles.
// See docs/guide/updates.md.
#pragma once

#include <map>
#include <set>
#include <span>

#include "bundle/glob.hpp"
#include "bundle/head.hpp"
#include "core/base/codec.hpp"

namespace kestrel::bundle {

constexpr std::size_t kPatternsBytesMax = 256;  // of one machine, with a byte for each

// The patterns of a relay, which installs nothing. No name can have a slash.
inline std::vector<std::string> relay_patterns() { return {"/"}; }

// Sorts them and drops repeats. Fails if they take more than `bytes_max`, with a byte for each.
Result<std::vector<std::string>> as_set(std::vector<std::string> words, std::size_t bytes_max);
Bytes encode_words(std::span<const std::string> words);
// Fails `in` unless the rest of it is a set.
std::vector<std::string> read_words(Reader& in);
// The same bytes, as a sized field.
void lay_out_words(Codec& io, std::vector<std::string>& words, std::size_t bytes_max);

bool includes(const Audience& wide, const Audience& narrow);
// "camp-1, camp-2".
std::string text_of(const Audience& audience);
// Why a machine with this pattern gives no go.
std::string unmatched_text(const std::string& pattern);

// Whether no machine that knows of `later` has `head` as its target.
inline bool replaces(const SignedHead& later, const SignedHead& head) {
  return later.supersedes(head) && (!head.is_trusted() || includes(later->audience, head->audience));
}

// One machine, and the bundles that it asks for.
class Choice {
 public:
  Choice() = default;
  // With no patterns, it asks for all.
  Choice(std::string_view name, const crypto::PublicKey& id, std::vector<std::string> patterns);

  [[nodiscard]] const std::vector<std::string>& patterns() const { return patterns_; }
  [[nodiscard]] bool is_relay() const { return patterns_ == relay_patterns(); }
  [[nodiscard]] bool asks_for(std::string_view bundle) const;
  // By its name, or by the start of its id.
  [[nodiscard]] bool is_called(std::string_view word) const;
  [[nodiscard]] bool is_among(const Audience& audience) const;
  // The one rule for all commands: a machine's target is the newest version that it takes.
  [[nodiscard]] bool takes(std::string_view bundle, const Audience& audience) const {
    return asks_for(bundle) && is_among(audience);
  }
  [[nodiscard]] bool takes(const SignedHead& head) const { return takes(head->name, head->audience); }
  // The patterns that match none of these names.
  [[nodiscard]] std::vector<std::string> unmatched(const std::set<std::string>& bundles) const;

 private:
  std::string name_, id_;
  std::vector<std::string> patterns_;
  std::vector<Glob> globs_;
};

// The heads that no known head replaces, and so may be some machine's target. Mostly there is one for each name.
class StandingHeads {
 public:
  // Returns whether it is new here, and stands.
  bool add(const SignedHead& head);
  void forget(const std::string& name) { heads_.erase(name); }

  // The newest first.
  [[nodiscard]] std::span<const SignedHead> of(const std::string& name) const;
  // The one of those that is for all machines. Null if there is none.
  [[nodiscard]] const SignedHead* for_all(const std::string& name) const;
  // By name, and then likewise.
  [[nodiscard]] std::vector<SignedHead> all() const;
  [[nodiscard]] const std::map<std::string, std::vector<SignedHead>>& by_name() const { return heads_; }
  [[nodiscard]] std::set<std::string> names() const;
  [[nodiscard]] bool contains(const SignedHead& head) const;
  [[nodiscard]] bool empty() const { return heads_.empty(); }

 private:
  std::map<std::string, std::vector<SignedHead>> heads_;
};

}  // namespace kestrel::bundle
