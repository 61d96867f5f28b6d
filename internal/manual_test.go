package internal

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

const manualIndex = "docs/README.md"

var (
	checkout = os.DirFS("..")

	markdownLink    = regexp.MustCompile(`\]\(([^):\s]+)\)`) // no colon, so no web address
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.*?)\r?$`)
	notInAnchors    = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func TestEveryLinkInTheManualLeadsSomewhere(t *testing.T) {
	for _, page := range append(manualPages(t), "README.md", "CHANGELOG.md") {
		for _, link := range linksOf(page) {
			file, anchor, _ := strings.Cut(link, "#")
			if _, err := fs.Stat(checkout, file); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, file)
			} else if anchor != "" && !slices.Contains(anchorsOf(file), anchor) {
				t.Errorf("%s links to #%s, which is not a heading of %s", page, anchor, file)
			}
		}
	}
}

func TestTheIndexLeadsToEveryPageOfTheManual(t *testing.T) {
	listed := append(linksOf(manualIndex), linksOf("docs/reference/wire.md")...)
	for _, page := range manualPages(t) {
		if page != manualIndex && !slices.Contains(listed, page) {
			t.Errorf("%s does not list %s", manualIndex, page)
		}
	}
}

func manualPages(t *testing.T) []string {
	t.Helper()
	pages := append(testkit.Must(fs.Glob(checkout, "docs/*.md")), testkit.Must(fs.Glob(checkout, "docs/*/*.md"))...)
	if len(pages) == 0 {
		t.Fatal("the manual has no pages")
	}
	return pages
}

// linksOf returns the targets of a page's links, as paths from the top of the checkout with any #anchor.
func linksOf(page string) []string {
	var links []string
	for _, match := range markdownLink.FindAllSubmatch(testkit.Must(fs.ReadFile(checkout, page)), -1) {
		link := string(match[1])
		if strings.HasPrefix(link, "#") {
			link = path.Base(page) + link
		}
		links = append(links, path.Join(path.Dir(page), link))
	}
	return links
}

// anchorsOf returns the anchors that GitHub gives a page's headings.
func anchorsOf(page string) []string {
	var anchors []string
	for _, match := range markdownHeading.FindAllSubmatch(testkit.Must(fs.ReadFile(checkout, page)), -1) {
		words := notInAnchors.ReplaceAllString(strings.ToLower(string(match[1])), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}
