# A proxy's settings could strand a laptop

- **Found by:** a model testing outside assumptions.
- **How it showed:** Nothing arrived after a laptop had left its office's proxy, with a range in `NO_PROXY`, or with a `#` in the password. The log showed the start of that password.
- **Cause:** A route had its proxy for good, exceptions were matched only as names, and the login was parsed as part of a URL.
- **Fix:** After a failure, one of the lanes is dialled directly, and the stream keeps the way that opens. UDP goes directly anyway, so that shows nothing new to the network. Exceptions may be ranges. All up to the last `@` is the login.
- **Test:** `test_a_laptop_that_has_left_its_proxy_behind_dials_directly`, and `ProxySettings.*`.
- **Cost:** A proxy that is silent costs 20 s before the direct dial.
