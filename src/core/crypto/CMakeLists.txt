kestrel_library(crypto kestrel_base OpenSSL::Crypto)
