kestrel_library(host kestrel_node kestrel_store kestrel_verify kestrel_netem Threads::Threads)
