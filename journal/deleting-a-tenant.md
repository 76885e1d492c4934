# Deleting a tenant
