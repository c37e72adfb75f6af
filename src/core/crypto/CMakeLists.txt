find_package(PkgConfig REQUIRED)
pkg_check_modules(ciphers REQUIRED libgcrypt gpg-error nettle)
kestrel_library(crypto kestrel_base OpenSSL::Crypto blake3 ${ciphers_LDFLAGS})
