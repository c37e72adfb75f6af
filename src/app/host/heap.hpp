// While data flows, the heap keeps what is freed, in huge pages where the system has them. Segments come and go by the
// megabyte, and each would otherwise be faulted in anew. Once the flow ends, all that is free goes back to the system.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/base/time.hpp"

namespace kestrel::host {

class Heap {
 public:
  // Before the process has a second thread.
  static void set_up();

  // So many datagrams have come or gone since the last call.
  void on_traffic(Time now, std::size_t datagrams);

 private:
  Time since_ = kLongAgo;
  std::size_t datagrams_ = 0;
  bool flowing_ = false;
  const void* advised_until_ = nullptr;
};

}  // namespace kestrel::host
