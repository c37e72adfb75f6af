kestrel_library(node kestrel_membership kestrel_fetch kestrel_serve kestrel_cast kestrel_relay kestrel_census
                kestrel_records)
