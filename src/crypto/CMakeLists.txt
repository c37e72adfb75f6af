kestrel_library(crypto kestrel_base OpenSSL::Crypto)

# Only x86-64 has this library. Without it OpenSSL does the same work, more slowly.
find_library(IPSEC_MB IPSec_MB NO_CACHE)
if(IPSEC_MB)
  target_link_libraries(kestrel_crypto PRIVATE ${IPSEC_MB})
  set_source_files_properties(ipsec_mb.cpp PROPERTIES COMPILE_DEFINITIONS KESTREL_IPSEC_MB)
endif()
