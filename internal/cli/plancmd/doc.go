// Package plancmd has the commands that import, generate and apply contact plans.
package plancmd
