# A token's name, role and rights travel in the badge

**Problem.** Names were ASCII, there was no role, and any party could send anything.

| Option | |
|---|---|
| The party tells the others itself | An interpreter could call itself the doctor |
| A second signed record, in the channel | A party that withholds it has no limits, so every receiver would have to wait for one before any media |
| The roster keeps them, and Welcomes list them | Patients' names would be on the coordinators' disks, and it changes what is stored |
| **In the badge** | It is signed, it is checked before any media, it is shown only under a pair's keys, and a badge without them is the same as before |

The price is size: a badge shares a packet with the handshake, so the name has at most 96 bytes, the role 32 and the list 128. Nothing was measured.

Receivers enforce the rights, since relays cannot see tracks: they never want a forbidden one, and drop whatever is not wanted. The sender's own check only gives a clear error.
The claims are `party_name` and `party_role`, and not `name` and `role`, because tokens may already have those for the application's own use. They would have been shown to others, or refused.

A `sub` such as `auth0|123` is still refused. It is part of reports' ids and of file names, and was left alone.
