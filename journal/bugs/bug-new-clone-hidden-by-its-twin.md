# A clone hid behind its twin's name

- **Found by** a model testing the fleet's view.
- **How it showed.** The other twin's site got a go, and so did the fleet once only the named twin had a new identity.
- **Cause.** A key had one row, with one card's name and site.
- **Fix.** A cloned key has a row for each name and site, and such cards do not outdate each other.
- **Test.** `test_each_clone_is_judged_under_its_own_name`.
- **Cost.** Two rows can have one id.
