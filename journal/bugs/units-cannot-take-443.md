# The coordinator's unit could not take port 443 (W14)

**How it showed.** The guide said to add `CAP_NET_BIND_SERVICE` to both capability settings, and that unit had only one. With that alone the port is denied.

**Found by** the independent review of `a965b38`.

**Cause.** A user other than root gets a capability only if it is ambient too.

**Fix.** Both units have it in both settings, so there is nothing to add.

**Test.** `TestBothUnitsCanTakePort443` reads the units, neither of which named it before. Under `setpriv`, a coordinator was denied port 443 with the bounding set alone, and took it with both. They have still never run under systemd.

**Cost.** Each node may take any port under 1024.

**Review.** An independent review read both units, and found nothing that takes the capability away, such as `PrivateUsers`. `systemd-analyze verify` objects only that the binary is not installed. They were not run under systemd.
