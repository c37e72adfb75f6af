find_package(PkgConfig REQUIRED)
pkg_check_modules(archive REQUIRED libarchive)
if(KESTREL_STATIC)
  set(archive_LDFLAGS ${archive_STATIC_LDFLAGS})
  list(REMOVE_ITEM archive_LDFLAGS -lxml2) # only for a format that is not used
endif()
kestrel_library(publish kestrel_link kestrel_records kestrel_patch OpenSSL::Crypto ${archive_LDFLAGS} lzma)
