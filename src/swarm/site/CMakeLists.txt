kestrel_library(site kestrel_wire)
