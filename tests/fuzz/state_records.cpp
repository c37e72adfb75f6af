// The framing of the state folder's files. A sound record must be found whatever bytes lie around it.
#include <cstdlib>

#include "store/records/records.hpp"

using namespace kestrel;

namespace {

class FixedFile final : public disk::File {
 public:
  explicit FixedFile(ByteView content) : content_(content) {}

  Result<std::size_t> read(std::uint64_t offset, ByteSpan out) override {
    const ByteView rest = content_.subspan(offset);
    const std::size_t count = std::min(rest.size(), out.size());
    std::ranges::copy(rest.first(count), out.begin());
    return count;
  }
  Result<disk::Stat> stat() override { return disk::Stat{.size = content_.size()}; }

  Status write(std::uint64_t, ByteView) override { std::abort(); }
  Status resize(std::uint64_t) override { std::abort(); }
  Status set_mode(std::uint32_t) override { std::abort(); }
  Status sync() override { std::abort(); }
  Status clone(std::uint64_t, File&, std::uint64_t, std::uint64_t) override { std::abort(); }
  Status lock() override { std::abort(); }
  std::unique_ptr<disk::Barrier> bar(std::span<File* const>, disk::Bars) override { std::abort(); }

 private:
  ByteView content_;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView input(data, size);
  const records::Records records(records::Records::Kind::page);
  std::ignore = records.parse(input);

  Bytes content = to_bytes(input);
  records.append(content, input);
  Writer(content).raw(input);
  FixedFile file(content);
  bool found = false;
  const auto scanned = records.scan(file, records::Unreadable::fail, [&](std::uint64_t offset, ByteView body) {
    found = found || (offset == size && std::ranges::equal(body, input));
  });
  if (!scanned || !found) std::abort();
  return 0;
}
