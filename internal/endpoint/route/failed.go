package route

// Failed reports whether a relay has ignored requests which another answered, and whether the call has fled it for doing badly.
func (r *Router) Failed(relay string) (down, fled bool) {
	if y := r.seats.Named(relay); y != nil {
		return y.Down(r.Now), r.seats.Shunned(y)
	}
	return false, false
}
