// Package nft adds to package nftables what it lacks: room for large batches, and tables that go with their process.
package nft
