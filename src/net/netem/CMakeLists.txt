kestrel_library(netem kestrel_base)
