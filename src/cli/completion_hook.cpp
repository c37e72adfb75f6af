#include "cli/completion_hook.hpp"

#include "cli/text.hpp"
#include "disk/files.hpp"
#include "host/child.hpp"

namespace kestrel::cli {

CompletionHook::CompletionHook(std::string command, const std::string& state, Screen& screen)
    : command_(std::move(command)), records_(disk::join(state, "hooks")), screen_(screen) {}

void CompletionHook::on_complete(const node::CompleteEvent& event) {
  std::unique_lock lock(mutex_);
  newest_[event.head->name] = event.head.id();
  lock.unlock();
  worker_.post([this, event] {
    if (replaced(event.head)) return;
    const Status done = run_once(event);
    if (!done) screen_.warn(fmt::format("--on-complete for {}: {}", version_text(*event.head), done.error().message));
  });
}

bool CompletionHook::replaced(const bundle::SignedHead& head) {
  const std::scoped_lock lock(mutex_);
  return newest_.at(head->name) != head.id();
}

Status CompletionHook::run_once(const node::CompleteEvent& event) {
  const bundle::Head& head = *event.head;
  // A bundle's name may end in ".new", which replace_file uses.
  const std::string path = disk::join(records_, head.name + ".done");
  const Bytes record = to_bytes(as_bytes(fmt::format("kestrel hook 1\n{}\n", to_hex(event.head.id()))));
  if (disk::read_file(disk_, path, record.size()) == record) return {};

  // The details go in the environment, so no name is ever read as part of a command.
  host::Child child = KESTREL_TRY(host::Child::start(
      {.arguments = {"/bin/sh", "-c", command_},
       .environment = {"KESTREL_NAME=" + head.name, fmt::format("KESTREL_VERSION={}", head.number),
                       "KESTREL_PATH=" + event.path, "KESTREL_CONTENT_HASH=" + content_hash(head)}}));
  const int code = child.wait().code;
  if (!disk_.stat(records_)) {
    KESTREL_TRY(disk::make_folders(disk_, disk::parent_of(records_)));
    KESTREL_TRY(disk_.make_private_folder(records_));  // its files' names are those of the bundles
    KESTREL_TRY(disk_.sync_folder(disk::parent_of(records_)));
  }
  KESTREL_TRY(disk::replace_file(disk_, path, record));
  if (code != 0)
    return failure(Error::Kind::io, "the command exited with {}. To run it again, delete {} and restart", code, path);
  return {};
}

}  // namespace kestrel::cli
