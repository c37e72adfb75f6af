kestrel_test(trust kestrel_bundle)
