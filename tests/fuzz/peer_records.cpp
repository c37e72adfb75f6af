// The small records that a peer keeps beside its store. Whatever they hold, what is read from them can be used.
#include <cstdlib>

#include "app/cli/last_contact.hpp"
#include "app/hooks/records.hpp"
#include "app/host/sync_log.hpp"
#include "store/records/publications.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace kestrel;
  const auto after = [&](std::string_view first_line) {
    Bytes record = to_bytes(as_bytes(first_line));
    Writer(record).raw({data, size});
    return record;
  };
  std::ignore = hooks::Attempts::parse(after("kestrel hook attempts 1\n"));
  const Bytes syncs = after("kestrel syncs 1\nboot\n");
  const auto [entries, whole] = host::SyncLog::parse(syncs, "boot");
  if (whole > syncs.size() || (!entries.empty() && entries.back().at >= whole)) std::abort();
  if (cli::LastContact::parse(after("kestrel last contact 1\n")).since_text().empty()) std::abort();
  for (const std::string_view first_line : {"kestrel publication 1\n", "kestrel publication 2\n"}) {
    const auto publication = records::Publication::parse(after(first_line));
    if (publication && publication->bundle.find('/') != std::string::npos) std::abort();  // it becomes a file's name
  }
  for (const bundle::Repeat& repeat : bundle::parse_repeats({data, size})) {
    if (repeat.bundle.find('/') != std::string::npos) std::abort();
  }
  return 0;
}
