// The bundles that this peer talks about with one neighbour, so that news costs what has changed and not what the fleet
// has ever had. A name comes on the agenda when either side names or seeks it, or when its heads may differ between the
// two. If more than a few may, the two first compare digests: rough ones, and fine ones if those differ.
#pragma once

#include <functional>
#include <set>

#include "swarm/catalogue/catalogue.hpp"
#include "swarm/catalogue/digest.hpp"

namespace kestrel::serve {

class Agenda {
 public:
  struct Item {
    const catalogue::Topic* topic;
    std::uint64_t passed_told = 0;  // of the catalogue's passed heads, those before this number
    bool named = false;             // by the neighbour, and not just in its greeting
  };

  Agenda() = default;
  // At first, every name may differ. `salt` is the connection's.
  explicit Agenda(const catalogue::Catalogue& catalogue, std::uint64_t salt = 0);

  // It stays for good.
  void add(const std::string& name, bool named = false);
  // The standing heads of these names are others now.
  void on_changed(std::span<const std::string> names);
  void compare(const catalogue::Digest& theirs);
  [[nodiscard]] bool owes_digest() const;
  catalogue::Digest take_digest();

  // Whether the neighbour is to hear of that bundle without asking.
  [[nodiscard]] bool covers(const std::string& name) const {
    return catalogue_->topics().size() <= catalogue::kFewHeads || items_.contains(name) ||
           (waiting_.contains(name) && !awaits_digest());
  }
  // Whether this peer is to hear of it without asking.
  [[nodiscard]] bool is_on_theirs(const std::string& name) const {
    return catalogue_->topics().size() <= catalogue::kFewHeads || (items_.contains(name) && items_.at(name).named);
  }
  // Whether more than a few names may differ, and are not on it yet.
  [[nodiscard]] bool has_backlog() const { return waiting_.size() > catalogue::kFewHeads; }
  // Adds a few of those: the most urgent, then the newest, and then in an order of its own, so that a newcomer's
  // neighbours do not all tell it the same. Returns false if there is none to add for now.
  bool take_up(const std::function<std::uint64_t(const std::string&)>& urgency);
  std::map<std::string, Item>& items() { return items_; }
  // With those that could be taken up.
  [[nodiscard]] bool any_of(const auto& test) const {
    const auto passes = [&](const auto& entry) { return test(entry.second); };
    return std::ranges::any_of(items_, passes) || (!awaits_digest() && std::ranges::any_of(waiting_, passes));
  }

 private:
  enum class Detail : std::uint8_t { none, rough, fine };

  [[nodiscard]] bool awaits_digest() const { return has_backlog() && !(theirs_ && theirs_->is_fine()); }
  [[nodiscard]] Detail detail_needed() const;
  [[nodiscard]] catalogue::Digest with_all(catalogue::Digest digest) const;
  // Returns whether it has begun to wait.
  bool suspect(const std::string& name);

  const catalogue::Catalogue* catalogue_ = nullptr;
  std::uint64_t salt_ = 0, began_at_ = 0;  // the second is the catalogue's newest_count()
  std::map<std::string, Item> items_, waiting_;
  std::optional<catalogue::Digest> theirs_;  // the latest
  Detail said_ = Detail::none;
  bool asked_for_fine_ = false;
  std::size_t unsaid_ = 0;  // changes since this peer's digest that the neighbour has not been told of either
};

}  // namespace kestrel::serve
