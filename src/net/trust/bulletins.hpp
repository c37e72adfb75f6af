// What a broadcast repeats for listeners that cannot ask: the rules, its key sealed for each member, and the settings
// sealed with that key.
#pragma once

#include "net/trust/transfer.hpp"

namespace kestrel::trust {

class BulletinWriter {
 public:
  // Requires records that have an entry. `key` is random, and is not sent while the fleet is open.
  BulletinWriter(SharedRecords records, const crypto::Secret& key);

  // They go round and round. Each is made when it is first needed, so that no call takes long.
  ByteView next();
  [[nodiscard]] std::size_t size() const { return made_.size(); }

 private:
  SharedRecords records_;
  crypto::Secret key_;
  Keys recipients_;
  std::vector<Bytes> made_;
  std::size_t next_ = 0;
};

class BulletinReader {
 public:
  explicit BulletinReader(std::vector<crypto::Secret> own_keys) : own_keys_(std::move(own_keys)) {}

  struct News {
    std::optional<Bytes> records;  // unchecked
    std::optional<crypto::Secret> key;
  };
  News read(ByteView bulletin, const SharedRecords& own);

 private:
  std::optional<Bytes> add(const Page& page, const SharedRecords& own);

  std::vector<crypto::Secret> own_keys_;
  std::vector<Transfer> transfers_;  // the one that last grew comes last
  std::set<Edition> had_;
  Edition rules_;  // under which those were had
  std::optional<crypto::Secret> key_;
};

}  // namespace kestrel::trust
