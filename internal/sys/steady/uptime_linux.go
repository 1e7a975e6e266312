package steady

import "golang.org/x/sys/unix"

// sleepless is the kernel's clock that counts suspend.
const sleepless = unix.CLOCK_BOOTTIME
