# `verify` passed withdrawn files once their name was published again

- **Found by** a model testing the clients.
- **How it showed.** An edited file of a withdrawn version prevented a go, but `verify` gave 0.
- **Cause.** It looked for such files only if the newest version was a withdrawal.
- **Fix.** It also goes by what the peer has noted of them, as `status` does.
- **Test.** `test_an_edited_file_prevents_a_go_after_its_name_is_published_again`.
- **Cost.** After you have deleted the files, `verify` fails until the peer has seen that, and says so. There is no go until then either.
