package identity

import (
	"math/rand/v2"
	"strconv"
	"strings"
)

// words is the text whose spelling names imitate.
const words = ` access active agency alpha archive art atlas auto bakery bank beach best bike black blog blue board book box brand
 bridge bright build business cafe camp capital care cart center chat city class clean click clinic cloud club coach coast
 code coffee college connect consult craft create crystal cycle daily data deal dental design digital direct docs dream drive eagle
 earth east easy edge electric energy engine event expert express family farm fashion fast field film finance first fitness flow
 flower focus food forest fox fresh front galaxy game garden gift global gold golf graph great green group grow guide harbor
 health help high hill home host hotel house hub idea image index info insight island jazz jewel job joy jump just key kids
 king kitchen lab lake land law learn legal life light line link list live local logic love magic mail maker map market master max
 media metal metro mind mobile money moon motor mountain music my nature net next night north nova oak ocean office online open
 orange outdoor pack page paper park partner path pay people pet photo pixel place planet play plus point port power prime
 print pro project quality quest quick quiz ranch real red rent river road rock room route royal safe sale school
 science sea search secure service shop sign silver site sky smart social soft solar sound source south space sport spring square
 stack star start stone store stream street studio style summit sun supply sync system talk tax team tech the think time tool top
 tour town track trade travel tree trust united urban valley value video view village vision watch water wave way web west
 white wild wind wine wood work world xpress yard yoga young your zen zero zone `

// Both lists repeat what is common.
var (
	hosts    = strings.Split(",,,,,,,,,,www,www,www,www,www,www,app,api,cdn,static,img,m,mail,shop,blog,assets,media,my,portal,dev", ",")
	suffixes = strings.Fields(`com com com com com com com com com com com com net net net org org io co de de co.uk nl fr it es ch se pl
		ca com.au com.br eu us info biz me app dev xyz online site store tech cloud`)
)

// maxName keeps invites and lists short.
const maxName = 24

// Name returns a made-up host name, for a relay that has no real one. It is built
// as real ones are, of words, coinages, initials and digits, so that a pattern
// that catches it catches them too. Nothing ever looks it up.
func (s Seed) Name() string {
	r := rand.New(s.Stream("name"))
	list := strings.Fields(words)
	for {
		parts := make([]string, 1+r.IntN(3))
		for i := range parts {
			switch n := r.IntN(20); {
			case n < 9 && len(parts) > 1:
				parts[i] = list[r.IntN(len(list))]
			case n < 17:
				parts[i] = coin(r)
			case n < 18 && i > 0:
				parts[i] = strconv.Itoa(r.IntN(1 << (2 + r.IntN(9))))
			default:
				for range 1 + r.IntN(4) {
					parts[i] += list[r.IntN(len(list))][:1]
				}
			}
		}
		label := strings.Join(parts, "")
		if r.IntN(8) == 0 {
			label = strings.Join(parts, "-")
		}
		name := strings.TrimPrefix(hosts[r.IntN(len(hosts))]+"."+label+"."+suffixes[r.IntN(len(suffixes))], ".")
		if len(label) >= 6 && len(name) <= maxName {
			return name
		}
	}
}

// coin returns a word in which each letter follows the last two as often as it does in words.
func coin(r *rand.Rand) string {
	for word := " "; ; {
		last := word[max(len(word)-2, 0):]
		followers := strings.Split(words, last)[1:]
		next := followers[r.IntN(len(followers))]
		switch {
		case next != "" && next[0] > ' ':
			word += next[:1]
		case len(word) > 3:
			return word[1:]
		default:
			word = " "
		}
	}
}
