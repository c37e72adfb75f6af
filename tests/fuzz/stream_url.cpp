// The URLs of streams and proxies. Whatever is taken goes into an HTTP request as it is.
#include "app/host/stream_url.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace kestrel;
  const std::string text(as_text(ByteView(data, size)));
  const auto url = host::parse_stream_url(text);
  if (url && (url->place.text() + url->path).find_first_of(" \r\n") != std::string::npos) std::abort();
  std::ignore = host::parse_proxy(text);
  std::ignore = host::Proxy{.exceptions = {text.substr(0, size / 2)}}.is_for(text.substr(size / 2));
  return 0;
}
