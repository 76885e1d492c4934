package localstore

import (
	"github.com/versity/versitygw/auth"

	"github.com/tidemark/tidemark/internal/config"
)

// accounts are the nodes' key, which may do everything, and the hosts', which
// may do what the bucket's policy allows.
type accounts struct {
	auth.IAMService
	hosts auth.Account
}

func newAccounts(c config.LocalStore) accounts {
	return accounts{
		IAMService: auth.NewIAMServiceSingle(auth.Account{Access: c.AccessKey, Secret: c.SecretKey, Role: auth.RoleAdmin}),
		hosts:      auth.Account{Access: c.HostAccessKey, Secret: c.HostSecretKey, Role: auth.RoleUser},
	}
}

func (a accounts) GetUserAccount(access string) (auth.Account, error) {
	if access != "" && access == a.hosts.Access {
		return a.hosts, nil
	}
	return a.IAMService.GetUserAccount(access)
}
