find_library(UTF8PROC_LIBRARY utf8proc REQUIRED)

kestrel_library(host kestrel_node kestrel_store kestrel_netem Threads::Threads ${UTF8PROC_LIBRARY})
