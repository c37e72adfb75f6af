kestrel_test(wire kestrel_wire)
