# A relay's fast path trusted its card, its interfaces and its next hops too long (OU5)

**Found by** independent tests of other people's software, and of networks.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| OU5: most pages heard nothing by UDP. | Linux lets AF_XDP bind to a queue that only receives, and then reports success for sending nothing. | Bind only under the driver's count of send queues. A sender that takes nothing without being busy is given up for the socket, and the log says so. | `TestEveryBrowserIsServedByACardWithFewQueuesForSending`, `TestASenderKnowsWhenItsQueueCannotSendOrItsCardIsGone` |
| An interface that was made anew lost the program, in silence. | It was attached once. | The interfaces and addresses are followed each second. | `TestTheKernelPathComesBackToAnInterfaceThatIsMadeAnew` |
| A page stopped for up to 1.6 s when a gateway changed. | A hop was kept for 2 s. | Hops end when the host announces a change of route, link or neighbour. | `TestTheRingsFollowAChangeOfNextHop`, which now bounds the loss |

Two more were mended from reading, and have no test. Another relay's packets spent the program's ration for strangers, and `tellCutOff` skipped lanes that only the kernel had heard.

**What failed.** A test that takes send queues from a running relay: Linux refuses that while a socket is bound to one.

**Cost.** Each change of route sends every browser's next packet by a socket. On a new interface, browsers keep to the sockets until a restart.
