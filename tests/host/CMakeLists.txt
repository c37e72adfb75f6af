kestrel_test(host kestrel_host)
target_link_options(host_test PRIVATE LINKER:--wrap=syncfs,--wrap=fsync,--wrap=fstatvfs,--wrap=statfs,--wrap=uname) # for sync_all_test.cpp
