#include "app/cli/withdrawn_files.hpp"

#include "app/host/patience.hpp"
#include "app/host/posix_file_system.hpp"
#include "store/records/withdrawn_files.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kPatience = 5s;

}  // namespace

WithdrawnFiles find_withdrawn_files(const std::string& state, const records::Report& report, const std::string& out) {
  host::PosixFileSystem disk;
  WithdrawnFiles found;
  bool hung = false;
  for (const records::WithdrawnName& name : records::list_withdrawn_names(disk, state, report, out)) {
    const auto check = [name, state] {
      host::PosixFileSystem own;
      return name.check(own, state);
    };
    const std::optional<Status> none = hung ? std::nullopt : host::within(kPatience, check);
    hung = !none;
    if (hung) found[name.head->name] = "an output folder does not answer, and may have withdrawn files";
    if (none && !*none) found[name.head->name] = none->error().message;
  }
  return found;
}

Result<WithdrawnFiles> find_withdrawn_files(const std::string& state, const crypto::PublicKey& fleet,
                                            const std::string& out) {
  host::PosixFileSystem disk;
  return find_withdrawn_files(state, KESTREL_TRY(records::read_report(disk, state, fleet)), out);
}

}  // namespace kestrel::cli
