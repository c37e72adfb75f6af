#include "fleet/census/list_fetch.hpp"

#include <utility>

namespace kestrel::census {

void answer(Time now, Neighbours& neighbours, link::ConnectionId from, const ListRequest& request, const HeadList& list,
            const HeadList* base) {
  const Bytes difference = base != nullptr ? list.difference_from(*base) : Bytes{};
  const ByteView bytes = base != nullptr ? difference : list.bytes();
  const auto count = static_cast<std::uint32_t>(divide_up(bytes.size(), kListPageBytes));
  for (const std::uint32_t page : request.pages) {
    if (page >= count) continue;
    const ByteView rest = bytes.subspan(page * kListPageBytes);
    neighbours.send(now, from,
                    ListPage{request.hash, page, count, to_bytes(rest.first(std::min(rest.size(), kListPageBytes)))});
  }
}

void ListFetch::request(Time now, Neighbours& neighbours, std::span<const link::ConnectionId> whom,
                        std::optional<link::ConnectionId> way) {
  ListRequest request{hash_, base_ ? base_->digest().hash : crypto::Hash{}};
  const auto holder = std::exchange(holder_, std::nullopt);
  const std::size_t most = holder ? kListPagesAskedMax : 1;
  for (std::uint32_t page = 0; page < std::max(count_, 1U) && request.pages.size() < most; ++page) {
    if (!pages_.contains(page)) request.pages.push_back(page);
  }
  for (const link::ConnectionId connection : whom) {
    request.relay = connection == way;
    if (connection == holder.value_or(connection)) neighbours.send(now, connection, request);
  }
}

SharedList ListFetch::on(link::ConnectionId from, const ListPage& page) {
  if (page.hash != hash_) return nullptr;
  if (std::exchange(count_, page.count) != page.count) pages_.clear();
  holder_ = from;
  pages_[page.number] = page.bytes;
  if (pages_.size() < count_) return nullptr;

  Bytes bytes;
  for (const auto& [number, part] : std::exchange(pages_, {})) Writer(bytes).raw(part);
  holder_.reset();
  SharedList list = read_list(bytes, base_.get());
  return list && list->digest().hash == hash_ ? list : nullptr;
}

}  // namespace kestrel::census
