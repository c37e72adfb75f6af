#include "sim/faults/trust_keeping.hpp"

#include "core/disk/files.hpp"
#include "net/trust/gate.hpp"
#include "sim/engine/disk_storage.hpp"
#include "sim/must.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::sim {

namespace {

DiskStorage& storage_of(Host& host) { return dynamic_cast<DiskStorage&>(host.storage()); }

Status save(Host& host, const trust::Records& records, records::TrustFile file) {
  return records::save_trust(storage_of(host).disk.outside(), storage_of(host).config.state, records, file);
}

}  // namespace

trust::SharedRecords trust_of(Host& host) {
  return records::read_trust(storage_of(host).disk.outside(), storage_of(host).config.state,
                             host.running() ? host.status().trust : trust::Records::none(Content::publisher()));
}

bool is_refused_for_room(Host& host, const Status& saved) {
  return !saved && saved.error().kind == Error::Kind::no_space &&
         storage_of(host).disk.options().capacity_bytes != MemoryDisk::Options{}.capacity_bytes;
}

Status save_heard(Host& host, const trust::Records& records) { return save(host, records, records::TrustFile::heard); }

void keep_saving_trust(Simulation& fleet) {
  for (Host& host : fleet.hosts()) {
    const trust::SharedRecords heard = host.status().trust;
    if (!heard || heard == host.config.papers.records) continue;
    const Status saved = save_heard(host, *heard);
    if (is_refused_for_room(host, saved)) continue;
    must(Status(saved));
    host.config.papers.records = heard;
  }
  fleet.at(fleet.now() + kTrustSavedEvery, [&fleet] { keep_saving_trust(fleet); });
}

Status sign_decision(Time now, Host& host, const trust::Decision& decision, const crypto::Secret& key) {
  const trust::SharedRecords next = must(trust_of(host)->after(decision, key));
  KESTREL_TRY(disk::make_folders(storage_of(host).disk.outside(), storage_of(host).config.state));
  KESTREL_TRY(save(host, *next, records::TrustFile::signed_here));
  host.post(now, [&](node::Node& node, Time own) { node.gate().offer(own, to_bytes(next->bytes())); });
  return {};
}

}  // namespace kestrel::sim
