// Keeps a running peer and the records of this machine's publications in step. The peer's status and the time go in;
// what to tell the peer and its operator comes out. It is driven from one thread, which may wait for the state folder.
#pragma once

#include "app/node/events.hpp"
#include "bundle/audience.hpp"
#include "core/base/time.hpp"

namespace kestrel::hooks {

class PublicationWatch {
 public:
  struct Findings {
    records::PublicationRecords records;  // for node::Node::set_publications
    bool any_ignored = false;             // for FinishLine::on_publications
    std::vector<std::string> warnings;
    std::vector<bundle::VersionId> heads;  // those that the peer knew before the records were read, sorted
  };

  PublicationWatch(disk::FileSystem& disk, std::string state, const crypto::PublicKey& publisher);

  // What the peer must know before it starts.
  records::PublicationRecords read_all();
  // Call about once a second. Nothing if there was no reason to read the records again.
  std::optional<Findings> review(Time now, const node::NodeStatus& peer);

 private:
  std::vector<records::Publication> with_inferred(std::vector<records::Publication> recorded);
  bool has_folder_changed(Time now);
  void note_heard(const std::vector<bundle::Repeat>& repeats);
  void note_successors(records::Publication& own, std::span<const bundle::SignedHead> standing,
                       std::vector<bundle::Repeat>& questions);
  void note_old_ancestors(const bundle::StandingHeads& standing);
  // `objects` says that the peer calls some publication ignored.
  Findings reread(const bundle::StandingHeads& standing, const node::NodeStatus& peer, bool objects);

  disk::FileSystem& disk_;
  std::string state_;
  crypto::PublicKey publisher_;
  bundle::StandingHeads general_;           // the last heads for all that it has known
  std::vector<bundle::VersionId> heads_;    // at the last review, sorted
  std::vector<bundle::Repeat> repeats_;     // at the last review
  std::vector<records::Protest> protests_;  // as saved
  std::vector<std::string> complaints_;     // at the last reading
  std::vector<records::Publication> inferred_;
  disk::Stat folder_;
  Time read_until_ = kLongAgo;
};

}  // namespace kestrel::hooks
