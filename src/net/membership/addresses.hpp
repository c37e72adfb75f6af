// Bounded stores of the addresses of peers that are not neighbours.
#pragma once

#include <deque>
#include <unordered_map>
#include <utility>

#include "core/base/random.hpp"
#include "net/membership/gossip.hpp"

namespace kestrel::membership {

// Shortens `items` to a random choice of at most `count`, in random order.
template <class T>
void keep_random(std::vector<T>& items, std::size_t count, Random& random) {
  count = std::min(count, items.size());
  for (std::size_t i = 0; i < count; ++i) std::swap(items[i], items[i + random.below(items.size() - i)]);
  items.resize(count);
}

// A set of things with an `address`. When it is full, a new one takes the place of a random other.
template <class T>
class Pool {
 public:
  explicit Pool(std::size_t size_max) : size_max_(size_max) {}

  // Replaces any with the same address.
  void add(const T& item, Random& random) {
    remove(item.address);
    if (items_.size() == size_max_) take(random, [](const T&) { return true; });
    items_.push_back(item);
  }
  // Returns whether it was there.
  bool remove(const link::Address& address) {
    return std::erase_if(items_, [&](const T& item) { return item.address == address; }) != 0;
  }
  // Removes a random one of those that `fits` accepts.
  template <class Predicate>
  std::optional<T> take(Random& random, Predicate fits) {
    const std::size_t start = items_.empty() ? 0 : random.below(items_.size());
    for (std::size_t i = 0; i < items_.size(); ++i) {
      T& item = items_[(start + i) % items_.size()];
      if (!fits(item)) continue;
      const T taken = std::exchange(item, items_.back());
      items_.pop_back();
      return taken;
    }
    return std::nullopt;
  }
  [[nodiscard]] const std::vector<T>& all() const { return items_; }

 private:
  std::size_t size_max_;
  std::vector<T> items_;
};

// Equal for peers with one site label or, if they have none, in one IPv4 /24 or IPv6 /64.
using Locality = std::uint64_t;
Locality locality_of(const link::Remote& remote);

// The peers that this one has lately turned away or served as a first contact. A first contact sees the whole fleet
// pass through its book, and so can give each newcomer a fair sample of it, and the other members of even the smallest
// site.
class Guestbook {
 public:
  static constexpr std::size_t kGuestsMax = 16384;

  struct Guest {
    Record record;
    Locality locality;
    Time at;
    std::uint64_t previous;  // the number of the last guest from that locality
    bool in_touch = true;    // so it can be introduced
  };

  // Returns its number.
  std::uint64_t add(Time now, const Record& record, Locality locality);
  // Does nothing if that guest has been forgotten.
  void update(std::uint64_t number, const Record& record, bool in_touch);
  void forget_old(Time now);

  [[nodiscard]] std::size_t count_since(Time time) const;
  // The latest is number 0.
  [[nodiscard]] const Guest& recent(std::size_t i) const { return guests_[guests_.size() - 1 - i]; }
  // The latest first.
  [[nodiscard]] std::vector<const Guest*> in_locality(Locality locality, std::size_t count_max) const;

 private:
  std::deque<Guest> guests_;
  std::uint64_t first_ = 1;  // the number of the oldest guest still here
  std::unordered_map<Locality, std::uint64_t> latest_;
};

}  // namespace kestrel::membership
