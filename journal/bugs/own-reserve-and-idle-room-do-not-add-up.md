# A tenant's reserve and idle room did not add up

**Who found it.** A model that tested tenants.

**How it showed.** `own_reserve_and_idle_room_do_not_add_up`. On an empty fleet of 16 cores, where two tenants had 6 reserved each, one's create of 8 was refused for ever.

**Cause.** A sandbox had to fit wholly in its tenant's reserve, or wholly outside all reserves.

**Fix.** It takes what the reserve has left, and only the rest must fit outside.

**Test.** `TestASandboxMayTakeItsOwnReserveAndIdleRoomTogether`.

**Cost.** None known.
