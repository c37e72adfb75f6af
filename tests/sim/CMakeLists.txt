kestrel_test(sim kestrel_faults kestrel_matrix)
