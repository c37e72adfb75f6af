// A barrier at some databases, at which the programs that open one for writing wait.
#pragma once

#include <set>

#include "store/databases.hpp"

namespace kestrel::store {

class Guard {
 public:
  static Result<Guard> raise(disk::FileSystem& disk, std::span<const Database> databases, Duration patience = {});

  [[nodiscard]] std::vector<Database> with(disk::Writers writers) const;
  // The paths of those at which programs do wait.
  [[nodiscard]] std::set<std::string> held() const;

  // A database for which a program is waiting, or comes to wait within this time. Null if there is none.
  const Database* challenged(Duration time = {}, const std::set<std::string>& ignored = {});
  [[nodiscard]] std::vector<Database> all_challenged();
  [[nodiscard]] bool gave_way();
  // One of these that a program has open, and has not begun to read even after this time. Null if there is none.
  const Database* reader_to_come(const std::set<std::string>& paths, Duration time);

  // If this process is killed while this guard stands, a program that waits here or at `other` gets stoppers, unless
  // the path that it used still means its file. So does one that has yet to read a database of `logged`. `path_of`
  // gives that path for a database of the other guard. `first` is optional, and is done before.
  void insure(const Guard& other, const std::function<std::string(const Database&)>& path_of,
              const std::set<std::string>& logged, const disk::Heir::Will& first);

  void keep_up(Duration time);
  // Lets the waiting programs through.
  void drop();

 private:
  std::vector<Database> barred_, unreadable_;
  std::vector<std::unique_ptr<disk::File>> files_;
  std::unique_ptr<disk::Barrier> barrier_;
  std::unique_ptr<disk::Heir> heir_;
};

}  // namespace kestrel::store
