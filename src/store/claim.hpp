// One peer's hold on its state and output folders, for as long as this object lives.
#pragma once

#include "store/drive.hpp"
#include "store/store.hpp"

namespace kestrel::store {

class Claim {
 public:
  // Makes the folders, locks them, and resolves the paths in `config`. If another peer has the state folder, fails with
  // `busy` and changes nothing. An output folder whose drive is away is claimed once that is back.
  static Result<Claim> take(disk::FileSystem& disk, Config& config);

  // Whether `take` would wait for an output folder that cannot be written, such as a bare mount point.
  static bool waits_for_out(disk::FileSystem& disk, const Config& config);

  // What the peer must use from now on. It stays in place when the Claim moves.
  [[nodiscard]] disk::FileSystem& disk() const { return *drive_; }
  // It is durable.
  [[nodiscard]] const crypto::Secret& identity() const { return identity_; }
  // Call now and then. A `status` command may have had the sign of life for a moment when this tried to take it.
  void show_running();
  // Likewise. It blocks while the output folder does.
  void review() { drive_->review(); }

 private:
  std::unique_ptr<Drive> drive_;  // which has the output folder's lock
  std::unique_ptr<disk::File> state_lock_, running_;
  bool shown_ = false;
  crypto::Secret identity_{};
};

}  // namespace kestrel::store
