// The heads and indexes of a bundle's last few versions, which the publisher keeps so that it can go back to one. The
// peer removes its own records as soon as no installed tree needs them.
#pragma once

#include "release/publish.hpp"

namespace kestrel::release {

class Past {
 public:
  struct Version {
    bundle::SignedHead head;
    std::string origin;  // where its files were. Empty if that is not known
  };

  Past(disk::FileSystem& disk, const PublishRequest& request);

  // Does nothing if it is here already. The oldest go.
  Status keep(const Version& version, const bundle::Index& index);
  // Keeps, as far as it can, the newest version that the peer has a record of.
  void keep_recorded();
  // Newest first, with those that the peer still has a record of.
  [[nodiscard]] std::vector<Version> versions() const;
  [[nodiscard]] Result<bundle::Index> index_of(const bundle::SignedHead& head) const;

 private:
  [[nodiscard]] bool needs(const bundle::SignedHead& head) const;
  [[nodiscard]] std::vector<Version> versions_in(const std::string& state) const;

  disk::FileSystem& disk_;
  const PublishRequest& request_;
  std::string folder_;  // laid out as a state folder
};

}  // namespace kestrel::release
