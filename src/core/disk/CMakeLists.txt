kestrel_library(disk kestrel_base)
