kestrel_library(rate kestrel_base)
