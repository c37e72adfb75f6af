# A dead laptop was not its site's reason

- **Found by:** a model using the page in a browser.
- **How it showed:** Its row said "not answering", while the site blamed another laptop's thin link.
- **Cause:** Until it had been silent for 20 s, it kept its last rate and cause.
- **Fix:** A machine that does not answer has that as its cause, and comes first.
- **Test:** `test_a_laptop_that_does_not_answer_is_its_sites_reason`.
- **Cost:** None. The first guess was that silent machines were sorted wrongly, but they were not.
