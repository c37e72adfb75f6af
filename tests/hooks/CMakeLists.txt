kestrel_test(hooks kestrel_faults)
