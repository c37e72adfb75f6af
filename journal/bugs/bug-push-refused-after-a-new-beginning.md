# After `--number 1` on a wiped first contact, the next push is refused (open)

- **Found by** a model testing the fixes to `publish --push`. Release 0.4.0 signs it.
- **How it showed.** The push with `--number 1` gave 0. The next gave 1, and advised `--number 1` again. With a relay and a laptop connected, it worked.
- **Cause.** Since [a refused push could teach a wiped contact](bug-refused-push-taught-a-wiped-contact.md), `Witnesses` says `was_wiped` until a member has shown its card. A deliberate beginning does not end that.
- **Fix.** None was tried, for lack of time.
- **Test.** `tests/system/test_push.py`, as an expected failure.
