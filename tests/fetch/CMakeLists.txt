kestrel_test(fetch kestrel_fetch)
