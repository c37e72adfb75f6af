// The wait before OUT/NAME changes. SQLite before 3.39 finds a database's log by way of the link, so its programs must
// not have a database open across a switch. Nor must any program that opened one while OUT/NAME was a real folder.
//
// A writer of any of the bundle's databases holds a switch. Readers count too if something has written to one of those,
// or if the update turns one to a write-ahead log. Only a file's owner gets a lease, so another user's database
// holds an update for as long as it is there, as does a folder that cannot be listed and may have one. On a drive or
// share that gives no leases, only a lock does.
#pragma once

#include "core/disk/databases.hpp"
#include "store/homes/homes.hpp"

namespace kestrel::store {

// While these last, a program that would have held the switch waits in its call to open.
class Leases {
 public:
  // Whether a program can be waiting at any.
  [[nodiscard]] bool any() const { return first_found(disk::Writers::none).has_value(); }
  // Fails with `busy` if a program has come.
  Status check_unopposed();
  // The same, also if one comes within kOpenGrace.
  Status outlast_openers();

 private:
  friend class Wait;

  [[nodiscard]] std::optional<std::size_t> first_found(disk::Writers writers) const;

  std::vector<std::string> paths_;
  std::vector<std::unique_ptr<disk::File>> files_;
  std::unique_ptr<disk::Barrier> barrier_;
};

class Wait {
 public:
  Wait(const Context& context, std::string bundle_name) : context_(context), name_(std::move(bundle_name)) {}

  // Fails with `busy` while OUT/NAME must stay as it is. `arriving` is the top that is to be shown, or empty.
  // `way_out` is the top in the home that has been made for what leaves, or empty.
  // `moves_files` says that a real OUT/NAME is to be moved, so that its paths come to mean other files.
  Result<Leases> pass(const std::string& arriving, const std::string& way_out, bool moves_files);
  // The arriving tree has this database, relative to its top. A program may make the same in the shown one at any
  // moment.
  void expect(std::optional<std::string> database) { expected_ = std::move(database); }
  // Of the tree that is to be replaced. Null if it is not known.
  void set_shown(std::shared_ptr<const bundle::Index> index) { shown_ = std::move(index); }
  // Fails as that did, if the same file still holds the switch. This is quick.
  Status recheck();
  // Comes just after an adoption. If no program has a database of that tree open, none knows it by its old path.
  void begin_drain(const Home& home);

 private:
  struct Holder {
    std::string path;
    disk::Bars bars;
  };

  Result<std::vector<disk::Database>> databases_in(const std::string& top, bool known_by_name);
  Result<std::vector<disk::Database>> in_replaced_trees(const std::set<std::string>& other_tops);
  Result<bool> turns_to_write_ahead(std::span<const disk::Database> shown, const std::string& shown_top,
                                    const std::string& arriving);
  Result<Leases> lease(std::span<const disk::Database> databases, disk::Bars bars);
  void add_blank_files(std::vector<disk::Database>& shown, const std::string& top, const std::string& arriving);
  [[nodiscard]] bool has_no_database(const Home& home, const std::string& folder, const std::string& arriving) const;
  Status check_unlisted(const Home& home, const std::string& arriving) const;
  Status check_all_are_own(std::span<const disk::Database> databases);
  Status check_all_give_leases(std::span<const disk::Database> databases);
  [[nodiscard]] std::size_t leases_max() const;
  [[nodiscard]] bool is_draining(const Home& home) const;

  const Context& context_;
  std::string name_;
  std::map<std::string, disk::Databases> searches_;  // by top
  std::set<std::string> closed_;                     // tops of replaced trees that have been seen with no database open
  std::optional<Holder> holder_;
  std::optional<std::string> expected_;
  std::shared_ptr<const bundle::Index> shown_;
};

}  // namespace kestrel::store
