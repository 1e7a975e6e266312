# Parties that dial as every coordinator restarts can meet late, or stay apart (Z5, Z6)

**How it showed.** In the play `doors`, seed 53816, at 53d2871, once each in 37 calls. All three coordinators restart every few seconds there.

- Z5 (C10, C9, B5). Three dialled during a restart and fell asleep before they had met. Two more joined. On waking, five held places. Two of them talked for 2 s and then lost each other.
  Each was told `Apart`, but one stayed in the call hearing nobody, and was never told that it was full.
- Z6 (C17). Four dialled during a restart. Their first grants came 2.1 to 2.5 s after the coordinators were back, they met in two pairs, and the last two met after 5.6 s.

**Cause.** Each coordinator gives out slots by itself, so two parties can be given the same one. Those who have not begun to talk change slots, which takes seconds. Those who talk never do.

**Test.** `TestPairsThatBeganApartJoinUpByThemselves` and `TestFourWhoDialAsTheDesksRestartMeetWithinFiveSeconds` fail, and are marked.
The first shows parties that stay apart, but by a partition: 120 draws of the sleepers' case in virtual time did not show it.

**Still open.** Both. An independent review wrote the tests, and tried no fix. Dialling again ends Z5.
