# After `--number 1` on a wiped first contact, the next push was refused

- **Found by** a model testing the fixes to `publish --push`. Release 0.4.0 signs it.
- **How it showed.** The push with `--number 1` gave 0. The next gave 1, and advised `--number 1` again. With a relay and a laptop connected, it worked.
- **Cause.** Since [a refused push could teach a wiped contact](bug-refused-push-taught-a-wiped-contact.md), `Witnesses` says `was_wiped` until a member has shown its card. A deliberate beginning does not end that.
- **Fix.** `--number 1` says that the fleet is new, which a known wipe disproves, and that version could lose to a laptop's. So it is refused there too. A contact
  now counts as wiped only while it has no head, so whatever gives it a version ends the refusal.
- **Test.** `tests/system/test_push.py`.
- **Cost.** A fleet that has lost every version is begun again by a `publish` without `--push`.
