// Package test holds the acceptance tests, which run every node as a real
// process, and the check of the package layers. A test that needs root or an
// external tool skips without it, unless the environment has CI=true.
package test
