kestrel_library(cast kestrel_fetch)
