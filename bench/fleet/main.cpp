// Serves thin disks or a trunk, and writes or compares the files of a test bundle.
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <vector>

#include "stream.hpp"
#include "thin_disk.hpp"
#include "trunk.hpp"

namespace {

constexpr std::size_t kBlockBytes = 4096, kChunkBytes = 1 << 20;

struct File {
  std::uint64_t place = 0, size = 0;
  std::string name;

  // Stops when `take` gives false.
  bool for_each_chunk(auto take) const {
    static std::vector<char> buffer(kChunkBytes);
    for (std::uint64_t done = 0; done < size; done += kChunkBytes) {
      const auto chunk = std::span(buffer).first(std::min<std::uint64_t>(kChunkBytes, size - done));
      stream::generate(place + done, chunk);
      if (!take(chunk)) return false;
    }
    return true;
  }
};

bool print(const File& file, std::ostream& out) {
  return file.for_each_chunk([&](std::span<char> chunk) { return out.write(chunk.data(), chunk.size()).good(); }) &&
         out.flush().good();
}

bool fill(const File& file, const std::filesystem::path& path) {
  std::filesystem::create_directories(path.parent_path());
  std::ofstream out(path);
  return print(file, out);
}

// Large files are read past the cache where the file system allows that, which costs half as much.
bool compare(const File& file, const std::filesystem::path& path) {
  alignas(kBlockBytes) static std::array<char, kChunkBytes> found;
  const int fd = ::open(path.c_str(), O_RDONLY);
  if (file.size >= kChunkBytes) ::fcntl(fd, F_SETFL, O_DIRECT);
  const auto matches = [&](std::span<char> chunk) {
    return ::read(fd, found.data(), found.size()) == std::ssize(chunk) &&
           std::memcmp(found.data(), chunk.data(), chunk.size()) == 0;
  };
  const bool is_same = fd >= 0 && file.for_each_chunk(matches) && ::read(fd, found.data(), found.size()) == 0;
  ::close(fd);
  return is_same;
}

// The files are listed on stdin.
bool for_each_file(auto act) {
  for (File file; std::cin >> file.place >> file.size >> file.name;) {
    if (act(file)) continue;
    std::cerr << "thin-disk: failed at " << file.name << "\n";
    return false;
  }
  return true;
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  const auto is = [&](std::string_view verb, std::size_t count) { return words.size() == count && words[0] == verb; };
  if (is("serve", 5)) return serve_thin_disks(words[1], words[2], std::stoull(words[3]), std::stoull(words[4])) ? 0 : 1;
  if (is("trunk", 5)) return run_trunk(words[1], words[2], std::stoi(words[3])), 1;
  if (is("print", 1)) return for_each_file([](const File& file) { return print(file, std::cout); }) ? 0 : 1;
  if (is("fill", 2) || is("compare", 2)) {
    const auto act = is("fill", 2) ? fill : compare;
    return for_each_file([&](const File& file) { return act(file, words[1] + "/" + file.name); }) ? 0 : 1;
  }
  std::cerr << "Usage: thin-disk serve MOUNT SPILL DISKS BYTES | trunk NAME DEVICE PORT LABEL | fill DIR | compare DIR "
               "| print\n"
               "The last three read lines of PLACE SIZE NAME.\n";
  return 2;
}
