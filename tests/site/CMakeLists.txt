kestrel_test(site kestrel_site)
