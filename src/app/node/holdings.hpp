// What this peer tells the fleet's view that it holds.
#pragma once

#include <map>

#include "app/node/events.hpp"
#include "bundle/audience.hpp"
#include "net/trust/records.hpp"

namespace kestrel::node {

class Holdings {
 public:
  // With `has_hook`, no copy counts until set_hook has said that its command succeeded.
  explicit Holdings(bool has_hook, std::vector<std::string> dropped = {}, const std::vector<std::string>& only = {})
      : has_hook_(has_hook), dropped_(std::move(dropped)), choice_({}, {}, only) {}

  void set_hook(const bundle::SignedHead& head, census::Obstacle outcome) { hooks_[head->name] = {head.id(), outcome}; }
  // Its copy is damaged, so a success counts again only once set_hook says so.
  void doubt_hook(const bundle::VersionId& version);
  void set_leftovers(const std::string& name, bool any) { leftovers_[name] = any; }
  // Whether that head tells of a withdrawal under a name that is left out, and the store has yet to look for its files.
  [[nodiscard]] bool awaits_look(const bundle::SignedHead& head) const;
  void set_publications(const std::vector<records::Publication>& publications);
  void add_protest(const records::Protest& protest);
  // Forgets those that are settled. Returns what the fleet has yet to be told of them.
  std::vector<bundle::Repeat> review_protests(const bundle::StandingHeads& standing, const bundle::Repeats& repeats);
  [[nodiscard]] const std::vector<records::Protest>& protests() const { return protests_; }
  // The bundles for which one of them prevents a go.
  [[nodiscard]] const std::set<std::string>& protested() const { return protested_; }

  [[nodiscard]] census::Obstacle obstacle(const bundle::SignedHead& head, const bundle::StandingHeads& standing) const;
  // Without a name or a site. It has the newest version of each bundle and, while that is on its way, the one that is
  // installed and sound.
  census::PeerStatus describe(const std::vector<BundleStatus>& bundles, const bundle::StandingHeads& standing,
                              const trust::Records& records);

 private:
  struct Hook {
    bundle::VersionId version{};
    census::Obstacle outcome = census::Obstacle::none;
  };

  [[nodiscard]] bool was_ignored(const std::string& name, const bundle::StandingHeads& standing) const;

  // Whether a machine that holds a retired key's later version may refuse it. Every machine answers that alike.
  bool may_be_doubted(const bundle::Head& head, const trust::Records& records);

  bool has_hook_;
  std::vector<std::string> dropped_;  // as in Config
  bundle::Choice choice_;
  std::map<std::string, bool> leftovers_;  // of the bundles for which the store has looked
  std::map<std::string, Hook> hooks_;
  std::multimap<std::string, records::Publication> publications_;
  std::vector<records::Protest> protests_;
  std::set<std::string> protested_;
  std::map<std::pair<std::string, std::uint32_t>, trust::Used> used_;  // by bundle and number of replacements
  std::vector<census::ListedHead> heads_;  // as they were last given, to tell when the list is out of date
  census::SharedList list_;
  std::shared_ptr<std::multimap<std::string, Bytes>> signed_heads_;
};

}  // namespace kestrel::node
