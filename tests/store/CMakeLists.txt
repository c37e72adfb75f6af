kestrel_test(store kestrel_store kestrel_memory_disk)

# Segments end elsewhere with the symbols that `publish` gives, so the tests that have no parameter run with those too.
if(NOT KESTREL_SANITIZE)
  gtest_discover_tests(store_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 300 TEST_PREFIX FullSize/ TEST_FILTER -*/*
                       PROPERTIES ENVIRONMENT KESTREL_FULL_SIZE=1)
endif()
