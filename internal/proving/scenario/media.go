package scenario

import "time"

// Always is the windows that a file's `always` stands for.
func Always() Windows { return Windows{{0, maxLength}} }

// Media says when a party sends less than a moving picture with sound. Each list rises, and has no overlaps.
type Media struct {
	// Muted: the microphone's ticks are written with no data.
	Muted Windows `yaml:"muted,omitempty"`
	// CameraOff: the camera's ticks are written with no encodings.
	CameraOff Windows `yaml:"camera_off,omitempty"`
	// VoiceOnly: the camera's ticks are not written at all, so they take no numbers.
	VoiceOnly Windows `yaml:"voice_only,omitempty"`
	// Still: nothing moves, so only key frames are as large as ordered.
	Still Windows `yaml:"still,omitempty"`
}

// IsZero reports whether the party sends everything throughout.
func (m Media) IsZero() bool { return len(m.Muted)+len(m.CameraOff)+len(m.VoiceOnly)+len(m.Still) == 0 }

// PictureAt reports whether there is video to send at t.
func (m Media) PictureAt(t time.Duration) bool {
	return !m.CameraOff.Contain(t) && !m.VoiceOnly.Contain(t)
}

// SendsAt reports whether the party has a picture or a voice to send at t.
func (p *Party) SendsAt(t time.Duration) bool {
	return p.Send && (p.Media.PictureAt(t) || !p.Media.Muted.Contain(t))
}

// Since returns the same windows, counted from a later moment.
func (m Media) Since(t time.Duration) Media {
	shift := func(windows Windows) (shifted Windows) {
		for _, w := range windows {
			shifted = append(shifted, Window{w[0] - t, w[1] - t})
		}
		return shifted
	}
	return Media{shift(m.Muted), shift(m.CameraOff), shift(m.VoiceOnly), shift(m.Still)}
}

func (v *validator) media(p *Party) {
	v.rising(p, "media", p.Media.Muted, p.Media.CameraOff, p.Media.VoiceOnly, p.Media.Still)
}

func (v *validator) rising(p *Party, of string, lists ...Windows) {
	for _, windows := range lists {
		v.windows(p.Source, of, windows)
		for i := 1; i < len(windows); i++ {
			v.want(p.Source, windows[i-1][1] <= windows[i][0], "the windows of %s must rise, and not overlap", of)
		}
	}
}
