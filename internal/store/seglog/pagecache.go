package seglog

import "sync"

// warmSegments is how many of the newest segments stay cached for readers that follow the log.
const warmSegments = 3

// pageCache tracks the files of records that the kernel may have cached.
type pageCache struct {
	mu    sync.Mutex
	files map[string]bool // true if used since the last Uncache
}

// touch notes a use of the file.
func (p *pageCache) touch(path string) { p.note(path, true) }

func (p *pageCache) note(path string, used bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.files == nil {
		p.files = map[string]bool{}
	}
	p.files[path] = p.files[path] || used
}

// Uncache gives back the page cache of older segments and of backlog, if not read since the last call.
// New entries then reuse those pages. Taking fresh ones can be several times slower, above all in
// a virtual machine, and pushes out what other programs have cached.
func (l *Log) Uncache() {
	l.unpacker.dropIdle()
	l.volumes.dropIdle()
	l.mu.Lock()
	for _, s := range l.segments[max(0, len(l.segments)-warmSegments):] {
		l.pages.note(l.path(s, segmentSuffix), !s.isBacklog())
	}
	l.mu.Unlock()
	for _, path := range l.pages.takeUnused() {
		l.fs.Uncache(path)
	}
}

func (p *pageCache) takeUnused() (unused []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for path, used := range p.files {
		if p.files[path] = false; !used {
			delete(p.files, path)
			unused = append(unused, path)
		}
	}
	return unused
}
