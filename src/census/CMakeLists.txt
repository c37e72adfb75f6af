kestrel_library(census kestrel_link)
