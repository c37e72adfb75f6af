find_package(Boost 1.81 REQUIRED) # only headers: Asio and Beast

kestrel_library(host kestrel_hooks kestrel_node kestrel_store kestrel_verify kestrel_netem Threads::Threads Boost::headers OpenSSL::SSL
                ${EVENT_EXTRA_LIBRARY} ${EVENT_CORE_LIBRARY})
