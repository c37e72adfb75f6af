find_library(CSV_LIBRARY csv REQUIRED)

kestrel_library(verdict kestrel_census kestrel_records kestrel_bundle ${CSV_LIBRARY})
