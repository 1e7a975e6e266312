package auth

import (
	"encoding/base64"
	"testing"
)

func TestFarDatesAnEmptyAudienceAndCriticalHeadersAreReadAsJWTSays(t *testing.T) {
	peek := func(header, claims string) (Claims, error) {
		encode := func(s string) string { return base64.RawURLEncoding.EncodeToString([]byte(s)) }
		return Peek(encode(`{"alg":"ES256"`+header+`}`) + "." + encode(`{"ca":"AAAA","call":"c","sub":"a",`+claims+`}`) + ".AAAA")
	}
	if c, err := peek("", `"iat":1e19,"exp":9223372036854775807`); err != nil || c.Expired(noon) || c.Issued.Before(noon) {
		t.Errorf("dates past 63 bits give %+v, %v", c, err)
	}
	if c, _ := peek("", `"iat":1,"exp":2,"aud":[]`); !c.Foreign {
		t.Error("an empty audience includes us")
	}
	if _, err := peek(`,"crit":["x"],"x":1`, `"iat":1,"exp":2`); err == nil {
		t.Error("an unknown critical header is ignored")
	}
}
