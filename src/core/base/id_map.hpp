// Values by id, for a few dozen that are walked often and seldom added or removed.
#pragma once

#include <algorithm>
#include <cassert>
#include <memory>
#include <utility>
#include <vector>

namespace kestrel {

// It walks its values in the order of their ids. A value keeps its address until it is removed.
template <class Id, class T>
class IdMap {
  using Values = std::vector<std::unique_ptr<T>>;

 public:
  template <class Value>
  struct Iterator {
    using value_type = T;
    using difference_type = std::ptrdiff_t;

    Value& operator*() const { return **at; }
    Value* operator->() const { return at->get(); }
    Iterator& operator++() {
      ++at;
      return *this;
    }
    Iterator operator++(int) { return {at++}; }
    bool operator==(const Iterator&) const = default;

    typename Values::const_iterator at;
  };

  T& add(Id id, T value) {
    assert(!contains(id));
    const std::ptrdiff_t place = place_of(id);
    ids_.insert(ids_.begin() + place, id);
    return **values_.insert(values_.begin() + place, std::make_unique<T>(std::move(value)));
  }
  // Does nothing if there is no such id.
  void remove(Id id) {
    if (!contains(id)) return;
    const std::ptrdiff_t place = place_of(id);
    ids_.erase(ids_.begin() + place);
    values_.erase(values_.begin() + place);
  }

  [[nodiscard]] const T* find(Id id) const {
    const std::ptrdiff_t place = place_of(id);
    return place < std::ssize(ids_) && ids_[place] == id ? values_[place].get() : nullptr;
  }
  [[nodiscard]] T* find(Id id) { return const_cast<T*>(std::as_const(*this).find(id)); }
  [[nodiscard]] const T& at(Id id) const {
    assert(contains(id));
    return *values_[place_of(id)];
  }
  [[nodiscard]] T& at(Id id) { return const_cast<T&>(std::as_const(*this).at(id)); }
  [[nodiscard]] bool contains(Id id) const { return find(id) != nullptr; }
  [[nodiscard]] std::size_t size() const { return ids_.size(); }
  [[nodiscard]] bool empty() const { return ids_.empty(); }

  [[nodiscard]] Iterator<T> begin() { return {values_.begin()}; }
  [[nodiscard]] Iterator<T> end() { return {values_.end()}; }
  [[nodiscard]] Iterator<const T> begin() const { return {values_.begin()}; }
  [[nodiscard]] Iterator<const T> end() const { return {values_.end()}; }

 private:
  // As std::lower_bound, but with no branch to guess wrong: each packet makes several look-ups.
  [[nodiscard]] std::ptrdiff_t place_of(Id id) const {
    if (ids_.empty()) return 0;
    std::ptrdiff_t first = 0;
    for (std::ptrdiff_t count = std::ssize(ids_); count > 1; count -= count / 2)
      first += ids_[first + count / 2 - 1] < id ? count / 2 : 0;
    return first + (ids_[first] < id ? 1 : 0);
  }

  std::vector<Id> ids_;
  Values values_;
};

}  // namespace kestrel
