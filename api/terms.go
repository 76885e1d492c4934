package api

// AllowsRollback reports whether a host with these terms may take a sandbox, given by its ID, back to earlier files.
func (x *Terms) AllowsRollback(sandbox string) bool {
	return x.GetMayRollBack() && (x.Sandbox == "" || x.Sandbox == sandbox)
}
