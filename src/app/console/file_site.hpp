// What a peer serves with --serve-files: bundles at /NAME/PATH. See journal/design/fleet/serving-files.md.
#pragma once

#include "app/console/downloads.hpp"
#include "app/console/offers.hpp"

namespace kestrel::console {

constexpr const char* kMediaTypesPath = "/etc/mime.types";

// Each bundle is read on its own lane, so that a drive which hangs stops no other. Make it with std::make_shared.
class FileSite : public std::enable_shared_from_this<FileSite> {
 public:
  explicit FileSite(std::shared_ptr<Offers> offers);
  [[nodiscard]] bool knows_media_types() const { return !types_.empty(); }

  // From any thread. It touches no disk.
  void respond(const Request& request, const Reply& reply);

 private:
  Response list_bundles();
  Response respond_from(const std::string& bundle, const Request& request);
  Response send_file(const std::shared_ptr<ServedCopy>& copy, std::uint32_t entry, const Request& request);
  // `read` is called on the copy's lane.
  std::function<void(Give)> in_pieces(const ServedCopy& copy, std::function<std::optional<Bytes>()> read);
  [[nodiscard]] std::string type_of(std::string_view path, ByteView sample) const;

  std::shared_ptr<Offers> offers_;
  std::shared_ptr<WorkLane> front_page_ = std::make_shared<WorkLane>();
  std::map<std::string, std::string> types_;  // by extension
  Downloads downloads_;
};

}  // namespace kestrel::console
