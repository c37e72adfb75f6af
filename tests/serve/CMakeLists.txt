kestrel_test(serve kestrel_serve)
