package send

// Reserve keeps so many bytes of each packet free, for the tags of a call with extra places.
func (s *Sender) Reserve(bytes int) { s.log.Reserve(bytes) }
