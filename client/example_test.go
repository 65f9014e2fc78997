package client_test

import (
	"context"
	"fmt"
	"log"

	"github.com/swarmbox/swarmbox/client"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Start a batch of rollouts, and take each result as it arrives.
func Example() {
	ctx := context.Background()
	c, err := client.New(client.Config{URLs: []string{"http://127.0.0.1:7000", "http://127.0.0.1:7001"}})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	var requests []*apiv1.CreateRequest
	for i := range 100 {
		requests = append(requests, &apiv1.CreateRequest{
			Run: "step-1", Key: fmt.Sprint("rollout-", i), Command: []string{"python3", "-c", "print(6 * 7)"},
		})
	}
	waiting := map[string]bool{}
	for _, answer := range c.CreateBatch(ctx, requests) {
		if answer.Err != nil {
			log.Fatal(answer.Err)
		}
		waiting[answer.Sandbox.Id] = true
	}

	for page, err := range c.Follow(ctx, client.Feed{Run: "step-1"}) {
		if err != nil {
			log.Fatal(err)
		}
		for _, result := range page.Results {
			fmt.Printf("%s printed %s", result.Key, result.Stdout)
			delete(waiting, result.Id)
		}
		for _, id := range append(page.Lost, page.ResultLost...) {
			fmt.Println(id, "was lost by the platform, so it has no score")
			delete(waiting, id)
		}
		if len(waiting) == 0 {
			break
		}
	}
}
