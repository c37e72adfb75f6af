kestrel_test(netem kestrel_queues)
