package oidc

import (
	"fmt"
	"regexp"
	"slices"
)

// This file decides whether the claims of a CI provider admit only one owner's jobs. A branch, an environment or a shared workflow does not, since any repository can have it.

var (
	exactPattern = regexp.MustCompile(`^[^*]+$`)
	// pathPattern has a * only after the owner.
	pathPattern = regexp.MustCompile(`^[^*/]+(/.*)?$`)
	// subjectPattern has a * only after the owner, in the formats of GitHub, GitLab, Buildkite, Terraform, Kubernetes and CircleCI.
	subjectPattern = regexp.MustCompile(`^([^*]+$|(repo|project_path):[^*/]+/|(repository_id|repository_owner|repository_owner_id|organization|system:serviceaccount):[^*:]+:|org/[^*/]+/)`)
	// ownerlessSubjectPattern starts with what a custom GitHub subject can have instead of an owner.
	ownerlessSubjectPattern = regexp.MustCompile(`^(ref|environment|job_workflow_ref|repository_visibility):`)
)

// ownerClaims has, for each claim that names an owner, the patterns that leave no other owner.
var ownerClaims = map[string]*regexp.Regexp{
	"sub": subjectPattern,
	// GitHub
	"repository": pathPattern, "workflow_ref": pathPattern,
	"repository_id": exactPattern, "repository_owner": exactPattern, "repository_owner_id": exactPattern, "enterprise": exactPattern, "enterprise_id": exactPattern,
	// GitLab
	"project_path": pathPattern, "namespace_path": pathPattern, "project_id": exactPattern, "namespace_id": exactPattern,
	// Buildkite, Bitbucket, CircleCI, Terraform and Microsoft Entra ID
	"organization_slug": exactPattern, "organization_id": exactPattern, "workspaceUuid": exactPattern, "repositoryUuid": exactPattern,
	"oidc.circleci.com/project-id": exactPattern, "terraform_organization_id": exactPattern, "tid": exactPattern,
}

// bindsOwner reports whether some claim names an owner in each of its patterns.
func bindsOwner(claims []string) bool {
	for name, patterns := range groupPatterns(claims) {
		admitsOthers := func(pattern string) bool {
			return !ownerClaims[name].MatchString(pattern) || name == "sub" && ownerlessSubjectPattern.MatchString(pattern)
		}
		if ownerClaims[name] != nil && !slices.ContainsFunc(patterns, admitsOthers) {
			return true
		}
	}
	return false
}

func describeUnboundProvider(ciAccount string) string {
	return fmt.Sprintf("a CI service signs everyone's tokens, so ci_account %q needs a claim that only your jobs have, with a * only after your name, "+
		"such as repository_id=1234, project_path=acme/* or a whole sub", ciAccount)
}
