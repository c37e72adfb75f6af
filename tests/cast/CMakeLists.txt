kestrel_test(cast kestrel_cast)
