#include "fleet/census/list_fetch.hpp"

#include <utility>

namespace kestrel::census {

void answer(Time now, Neighbours& neighbours, link::ConnectionId from, const ListRequest& request,
            const HeadList& list) {
  if (request.hash != list.digest().hash) return;
  const ByteView bytes = list.bytes();
  const auto count = static_cast<std::uint32_t>(divide_up(bytes.size(), kListPageBytes));
  for (const std::uint32_t page : request.pages) {
    if (page >= count) continue;
    const ByteView rest = bytes.subspan(page * kListPageBytes);
    neighbours.send(now, from,
                    ListPage{request.hash, page, count, to_bytes(rest.first(std::min(rest.size(), kListPageBytes)))});
  }
}

void ListFetch::request(Time now, Neighbours& neighbours) {
  ListRequest request{hash_};
  const auto holder = std::exchange(holder_, std::nullopt);
  const std::size_t most = holder ? kListPagesAskedMax : 1;
  for (std::uint32_t page = 0; page < std::max(count_, 1U) && request.pages.size() < most; ++page) {
    if (!pages_.contains(page)) request.pages.push_back(page);
  }
  for (const link::ConnectionId connection : neighbours.all()) {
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
  auto list = HeadList::parse(bytes);
  return list && list->digest().hash == hash_ ? std::make_shared<const HeadList>(std::move(*list)) : nullptr;
}

}  // namespace kestrel::census
