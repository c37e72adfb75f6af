# A stream was split between two first contacts with one name

**Found by** a model testing the clients.

**How it showed.** A publisher with only TCP had not delivered 10 MB after 100 s, and had sent up to two copies. With one address it took 15 s.

**Cause.** Each lane dialled the name's next address, so each datagram went to a random machine.

**Fix.** While a lane is open, further ones dial its address, and those that lead elsewhere are closed.

**Test.** `test_all_lanes_lead_to_one_of_the_first_contacts_that_share_a_name`.

**What is left.** A proxy looks the name up itself, and may still split the lanes. That was not tried. A first contact that hangs keeps the stream until its lanes time out.
