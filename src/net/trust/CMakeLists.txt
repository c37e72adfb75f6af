kestrel_library(trust kestrel_link)
