// Checks Tidemark's proofs with the verifiers of Go's checksum database, and only splits lines itself.
//
//	sumdb_check POLICY PROOF LATER_HEAD CONSISTENCY_HASH...
package main

import (
	"encoding/base64"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func hashes(lines []string) (parsed []tlog.Hash) {
	for _, line := range lines {
		parsed = append(parsed, must(tlog.ParseHash(line)))
	}
	return parsed
}

// signedTree returns the tree of a head that one of the policy's logs has signed.
func signedTree(head, policy string) tlog.Tree {
	var logs []note.Verifier
	for _, line := range strings.Split(policy, "\n") {
		if strings.HasPrefix(line, "log ") {
			logs = append(logs, must(note.NewVerifier(strings.TrimPrefix(line, "log "))))
		}
	}
	lines := strings.Split(must(note.Open([]byte(head), note.VerifierList(logs...))).Text, "\n")
	return tlog.Tree{N: must(strconv.ParseInt(lines[1], 10, 64)), Hash: must(tlog.ParseHash(lines[2]))}
}

func main() {
	policy := string(must(os.ReadFile(os.Args[1])))
	proof, head, _ := strings.Cut(string(must(os.ReadFile(os.Args[2]))), "\n\n")
	tree := signedTree(head, policy)

	lines := strings.Split(proof, "\n")
	extra := must(base64.StdEncoding.DecodeString(strings.TrimPrefix(lines[1], "extra ")))
	index := must(strconv.ParseInt(strings.TrimPrefix(lines[2], "index "), 10, 64))
	leaf := tlog.RecordHash(extra)
	check(tlog.CheckRecord(hashes(lines[3:]), tree.N, tree.Hash, index, leaf))

	later := signedTree(string(must(os.ReadFile(os.Args[3]))), policy)
	check(tlog.CheckTree(hashes(os.Args[4:]), later.N, later.Hash, tree.N, tree.Hash))
	fmt.Println("included and consistent")
}
