package record

// File is a line of a party's, about a file that it sends or receives. It is an addition to the format.
// Bytes is its size when it is offered. When it ends, Bytes and Sum are of what this party wrote or read.
type File struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Name  string `json:"name"`
	State string `json:"state"`
	Bytes int64  `json:"bytes"`
	Sum   string `json:"sum,omitempty"`
	Why   string `json:"why,omitempty"`
}

// The states of a File.
const FileOffered, FileAccepted, FileDone, FileFailed = "offered", "accepted", "done", "failed"

func (File) ev() string { return "file" }
