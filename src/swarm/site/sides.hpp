// One value for traffic that leaves the site and one for traffic inside it, which may meet different bottlenecks.
#pragma once

namespace kestrel::site {

template <class T>
struct Sides {
  T far{}, near{};

  T& operator[](bool is_near) { return is_near ? near : far; }
  const T& operator[](bool is_near) const { return is_near ? near : far; }
};

}  // namespace kestrel::site
