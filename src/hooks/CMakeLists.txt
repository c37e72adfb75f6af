add_library(kestrel_hooks INTERFACE)
